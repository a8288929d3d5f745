//! Puts many bugs into one build, since a build takes far longer than most hunts. A function that a bug edits gets the
//! edited body beside its own, and a variable of the environment chooses between them.

use anyhow::Result;
use std::ops::Range;
use syn::visit::Visit;

/// Holds the name of the bug that is switched on.
pub const VARIABLE: &str = "PLANTED_BUG";

/// A file, cut into the bodies of its functions and what lies around them.
pub struct Parts {
    /// One more than there are bodies.
    frame: Vec<String>,
    bodies: Vec<String>,
}

impl Parts {
    pub fn of(source: &str) -> Result<Parts> {
        let mut found = Bodies::default();
        found.visit_file(&syn::parse_file(source)?);
        let (mut parts, mut done) = (Parts { frame: Vec::new(), bodies: Vec::new() }, 0);
        for body in found.0 {
            parts.frame.push(source[done..body.start].into());
            done = body.end;
            parts.bodies.push(source[body].into());
        }
        parts.frame.push(source[done..].into());
        Ok(parts)
    }

    /// Not if the edit changes a type, a constant or a signature.
    pub fn can_switch_to(&self, edited: &Parts) -> bool {
        self.frame == edited.frame
    }

    /// The file, with a switch for each of these bugs.
    pub fn with_switches(&self, bugs: &[(&str, Parts)]) -> String {
        let mut source = self.frame[0].clone();
        for (index, (body, after)) in self.bodies.iter().zip(&self.frame[1..]).enumerate() {
            let edits = bugs.iter().filter(|(_, edited)| edited.bodies[index] != *body);
            let branches: String = edits
                .map(|(name, edited)| format!("if {} {} else ", switch(name), edited.bodies[index]))
                .collect();
            source += &if branches.is_empty() { body.clone() } else { format!("{{ {branches}{body} }}") };
            source += after;
        }
        source
    }
}

fn switch(name: &str) -> String {
    let is_on = format!("::std::env::var({VARIABLE:?}).is_ok_and(|name| name == {name:?})");
    format!(
        "({{ static ON: ::std::sync::OnceLock<bool> = ::std::sync::OnceLock::new(); *ON.get_or_init(|| {is_on}) }})"
    )
}

/// Those of the outermost functions that can hold a switch, in the order of the file.
#[derive(Default)]
struct Bodies(Vec<Range<usize>>);

impl Bodies {
    fn add(&mut self, signature: &syn::Signature, body: &syn::Block) {
        // Two bodies would give an `impl Trait` two types.
        let mut opaque = HasImplTrait(false);
        opaque.visit_return_type(&signature.output);
        if signature.constness.is_none() && !opaque.0 {
            self.0.push(body.brace_token.span.join().byte_range());
        }
    }
}

impl Visit<'_> for Bodies {
    fn visit_item_fn(&mut self, function: &syn::ItemFn) {
        self.add(&function.sig, &function.block);
    }

    fn visit_impl_item_fn(&mut self, function: &syn::ImplItemFn) {
        self.add(&function.sig, &function.block);
    }
}

struct HasImplTrait(bool);

impl Visit<'_> for HasImplTrait {
    fn visit_type_impl_trait(&mut self, _: &syn::TypeImplTrait) {
        self.0 = true;
    }
}

#[test]
fn only_an_edit_within_a_plain_function_gets_a_switch() -> Result<()> {
    let source =
        "const A: u8 = 1; /* µ */ fn b() -> u8 { 2 } const fn c() -> u8 { 3 } fn d() -> impl Copy { 4 }";
    let (parts, edited) = (Parts::of(source)?, |digit| Parts::of(&source.replace(digit, "0")));
    for (digit, can_switch) in [('1', false), ('2', true), ('3', false), ('4', false)] {
        assert_eq!(parts.can_switch_to(&edited(digit)?), can_switch, "{digit}");
    }
    let both = format!("{{ if {} {{ 0 }} else {{ 2 }} }}", switch("zero"));
    assert_eq!(parts.with_switches(&[("zero", edited('2')?)]), source.replace("{ 2 }", &both));
    Ok(())
}
