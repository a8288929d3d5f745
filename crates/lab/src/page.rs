//! Figures for people: tables for a terminal, and HTML pages that carry their plots inside them.

use anyhow::Result;
use plotters::coord::{CoordTranslate, Shift};
use plotters::prelude::*;

const WIDTH: u32 = 880;
const FONT: (&str, u32) = ("sans-serif", 16);
/// Told apart by most of the colour-blind.
const COLOURS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];
const STYLE: &str = "body{font:15px/1.5 sans-serif;max-width:900px;margin:2em auto;color:#222;background:#fff}\
                     table{border-collapse:collapse;font-size:13px}svg{max-width:100%;height:auto}\
                     td,th{padding:2px 10px;border-bottom:1px solid #ddd;text-align:left;vertical-align:top}";

/// To three significant digits, but never coarser than a whole number.
pub fn rounded(x: f64) -> f64 {
    let scale = 10f64.powf((2.0 - x.abs().log10().floor()).clamp(0.0, 6.0));
    (x * scale).round() / scale
}

/// In Markdown, so that it can be pasted into a document.
pub fn table<const N: usize>(columns: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = comfy_table::Table::new();
    table.load_preset(comfy_table::presets::ASCII_MARKDOWN).set_header(columns).add_rows(rows);
    table.to_string()
}

pub struct Series {
    name: String,
    points: Vec<(f64, f64)>,
    marks: bool,
}

impl Series {
    pub fn new(name: impl ToString, points: impl IntoIterator<Item = (f64, f64)>) -> Series {
        let points = points.into_iter().filter(|(x, y)| x.is_finite() && y.is_finite()).collect();
        Series { name: name.to_string(), points, marks: false }
    }

    /// Drawn as rings, for they are not measurements.
    pub fn into_marks(self) -> Series {
        Series { marks: true, ..self }
    }
}

fn extent(series: &[Series], pick: fn(&(f64, f64)) -> f64) -> (f64, f64) {
    let values = series.iter().flat_map(|series| &series.points).map(pick);
    values.fold((f64::MAX, f64::MIN), |(low, high), value| (low.min(value), high.max(value)))
}

pub struct Page(String);

impl Page {
    pub fn new(title: &str) -> Page {
        let mut page = Page(format!("<!doctype html><meta charset=utf-8><style>{STYLE}</style>"));
        page.element("title", title);
        page.element("h1", title);
        page
    }

    pub fn heading(&mut self, text: &str) {
        self.element("h2", text);
    }

    pub fn text(&mut self, text: &str) {
        self.element("p", text);
    }

    pub fn table<const N: usize>(&mut self, columns: [&str; N], rows: impl IntoIterator<Item = [String; N]>) {
        self.0.push_str("<table><tr>");
        columns.iter().for_each(|column| self.element("th", column));
        for row in rows {
            self.0.push_str("\n<tr>");
            row.iter().for_each(|cell| self.element("td", cell));
        }
        self.0.push_str("</table>");
    }

    pub fn lines(&mut self, title: &str, axes: (&str, &str), series: &[Series]) -> Result<()> {
        let ((left, right), (_, top)) = (extent(series, |point| point.0), extent(series, |point| point.1));
        self.element("h3", title);
        plot(&mut self.0, 340, |area| {
            let mut chart = ChartBuilder::on(area)
                .margin(12)
                .x_label_area_size(44)
                .y_label_area_size(70)
                .build_cartesian_2d(left.min(0.0)..right.max(1.0), 0.0..top.max(1.0) * 1.3)?;
            let label = |value: &f64| rounded(*value).to_string();
            let mut mesh = chart.configure_mesh();
            mesh.x_desc(axes.0).y_desc(axes.1).x_label_formatter(&label).y_label_formatter(&label);
            mesh.label_style(FONT).max_light_lines(0).draw()?;
            for (series, colour) in series.iter().zip(COLOURS) {
                let line = LineSeries::new(series.points.iter().copied(), colour.stroke_width(2));
                chart
                    .draw_series(line)?
                    .label(&series.name)
                    .legend(move |at| Circle::new(at, 4, colour.filled()));
            }
            legend(&mut chart, SeriesLabelPosition::UpperRight)
        })
    }

    pub fn finish(self) -> String {
        self.0
    }

    fn element(&mut self, tag: &str, text: &str) {
        let text = text.replace('&', "&amp;").replace('<', "&lt;");
        self.0.push_str(&format!("<{tag}>{text}</{tag}>"));
    }
}

/// An SVG with a logarithmic scale. A point's second coordinate is the number of its row, from the top.
pub fn dots(axis: &str, rows: &[String], series: &[Series]) -> Result<String> {
    let ((left, right), last, mut svg) =
        (extent(series, |point| point.0), rows.len() as i32 - 1, String::new());
    plot(&mut svg, 140 + 24 * rows.len() as u32, |area| {
        // With room on the right for the legend.
        let scale = (left.clamp(1e-3, 1.0) / 1.5..right.max(1.0) * 4.0).log_scale();
        let mut chart = ChartBuilder::on(area)
            .margin(12)
            .x_label_area_size(44)
            .y_label_area_size(220)
            .build_cartesian_2d(scale, -1..last + 1)?;
        let row = |at: &i32| rows.get((last - at) as usize).cloned().unwrap_or_default();
        let label = |value: &f64| rounded(*value).to_string();
        let mut mesh = chart.configure_mesh();
        mesh.y_labels(rows.len() + 2).y_label_formatter(&row).x_label_formatter(&label).x_desc(axis);
        mesh.label_style(FONT).max_light_lines(1).draw()?;
        for (series, colour) in series.iter().zip(COLOURS).filter(|(series, _)| !series.points.is_empty()) {
            let (size, style) = if series.marks { (7, colour.stroke_width(2)) } else { (4, colour.filled()) };
            let dots = series.points.iter().map(|&(x, row)| Circle::new((x, last - row as i32), size, style));
            chart.draw_series(dots)?.label(&series.name).legend(move |at| Circle::new(at, size, style));
        }
        legend(&mut chart, SeriesLabelPosition::MiddleRight)
    })?;
    Ok(svg)
}

fn plot(
    svg: &mut String,
    height: u32,
    draw: impl FnOnce(&DrawingArea<SVGBackend, Shift>) -> Result<()>,
) -> Result<()> {
    let area = SVGBackend::with_string(svg, (WIDTH, height)).into_drawing_area();
    area.fill(&WHITE)?;
    draw(&area)?;
    Ok(area.present()?)
}

fn legend<'a, 'b: 'a>(
    chart: &mut ChartContext<'a, SVGBackend<'b>, impl CoordTranslate>,
    position: SeriesLabelPosition,
) -> Result<()> {
    let mut legend = chart.configure_series_labels();
    legend.position(position).label_font(FONT).background_style(WHITE.mix(0.8));
    Ok(legend.legend_area_size(12).draw()?)
}
