//! Lets a full disk mend a segment whose file was cut short.
//!
//! That file cannot grow back. So its segment is made to end where it does, and the rest is a missing segment, which can have the
//! reserve. No byte is moved, and no block is given up.

use crate::failure::{Failure, sync_names};
use crate::reserve::SEGMENT_RESERVE;
use crate::scan::file_length;
use crate::segments::{Name, Segments, parse_name};
use caulk_consensus::Offset;
use std::ops::Range;

/// The end of the file's last block, if that is before the end of its `segment`, and there is a reserve for the rest.
pub fn place(segments: &Segments, segment: &Range<Offset>) -> Result<Option<Offset>, Failure> {
    let files = segments.disk.list()?;
    let length = file_length(&files, &segments.name(segment));
    let middle = length.map(|length| segment.start + length.next_multiple_of(segments.block_bytes()));
    Ok(middle.filter(|&middle| middle < segment.end && file_length(&files, SEGMENT_RESERVE).is_some()))
}

/// Makes `segment` end at that place. Its file must not be open for writing.
pub fn at(segments: &mut Segments, segment: &Range<Offset>, middle: Offset) -> Result<(), Failure> {
    if middle == segment.start {
        segments.disk.remove(&segments.name(segment))?;
        segments.remove(segment);
    } else {
        segments.shorten(segment, middle)?;
    }
    sync_names(&*segments.disk)
}

/// A disk may forget that a short file was renamed, and yet keep the file that was then made for the rest. This renames it again,
/// and takes in the other. Returns whether there were any.
pub fn finish(segments: &mut Segments, files: &[(String, u64)]) -> Result<bool, Failure> {
    let mut has_renamed = false;
    for rest in files.iter().filter_map(|(name, _)| parse_name(name)) {
        let Some(whole) = segments.name_at(rest.span.start).cloned() else { continue };
        let front = Name { span: whole.span.start..rest.span.start, ..whole.clone() };
        let is_the_rest = (rest.cluster, rest.directory) == (segments.cluster, segments.directory)
            && !front.span.is_empty()
            && segments.is_aligned(&front.span)
            && rest.span.end == whole.span.end;
        let fits = |length| length <= front.span.end - front.span.start;
        if is_the_rest
            && file_length(files, &whole.to_string()).is_some_and(fits)
            && file_length(files, &front.to_string()).is_none()
        {
            segments.shorten(&whole.span, rest.span.start)?;
            segments.insert(rest);
            has_renamed = true;
        }
    }
    Ok(has_renamed)
}
