//! Which modules of a crate name which, so that a cycle among them can be found.
//!
//! Only siblings are compared, each with all that is inside it: a module and its own children may know each
//! other. A name that is re-exported counts for the module that defines it. Tests are left out.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use syn::visit::{self, Visit};
use syn::{Attribute, ItemMod, ItemUse, UseTree};

/// From the crate's root.
type Route = Vec<String>;

/// What one file says, with paths as they are written.
#[derive(Default)]
struct Module {
    children: Vec<String>,
    imports: BTreeMap<String, Route>,
    mentions: Vec<Route>,
}

pub struct Crate(BTreeMap<Route, Module>);

impl Crate {
    /// `root` is its lib.rs or main.rs.
    pub fn read(root: &Path) -> Crate {
        let (mut modules, mut unread) = (BTreeMap::new(), vec![(Route::new(), root.to_owned())]);
        while let Some((route, file)) = unread.pop() {
            let mut module = Module::default();
            module.visit_file(&syn::parse_file(&fs::read_to_string(file).unwrap()).unwrap());
            for child in &module.children {
                let route = [&route[..], std::slice::from_ref(child)].concat();
                let stem = root.with_file_name(route.join("/"));
                let files = [stem.with_extension("rs"), stem.join("mod.rs")];
                unread.push((route, files.into_iter().find(|file| file.exists()).unwrap()));
            }
            modules.insert(route, module);
        }
        Crate(modules)
    }

    /// Each arrow that is part of a cycle, with a name that makes it.
    pub fn cycles(&self) -> Vec<String> {
        let arrows = self.arrows();
        let leads = |from: &Route, to: &Route| {
            let (mut seen, mut next) = (BTreeSet::new(), vec![from]);
            while let Some(at) = next.pop() {
                if seen.insert(at) {
                    next.extend(arrows.keys().filter(|(tail, _)| tail == at).map(|(_, head)| head));
                }
            }
            seen.contains(to)
        };
        let in_cycles = arrows.iter().filter(|((from, to), _)| leads(to, from));
        in_cycles
            .map(|((from, to), name)| format!("{} -> {} ({name})", from.join("::"), to.join("::")))
            .collect()
    }

    fn arrows(&self) -> BTreeMap<(Route, Route), String> {
        let mut arrows = BTreeMap::new();
        for (from, module) in &self.0 {
            for path in &module.mentions {
                let to = self.home(from.clone(), path);
                if let Some(fork) = from.iter().zip(&to).position(|(ours, theirs)| ours != theirs) {
                    arrows.insert((from[..=fork].to_vec(), to[..=fork].to_vec()), path.join("::"));
                }
            }
        }
        arrows
    }

    /// The module that `path` leads to, if it is written in `at`. Another crate's path leads nowhere.
    fn home(&self, mut at: Route, path: &[String]) -> Route {
        let Some((first, rest)) = path.split_first() else { return at };
        let module = &self.0[&at];
        match first.as_str() {
            "crate" => at.clear(),
            "super" => _ = at.pop(),
            "self" => {}
            _ if module.children.contains(first) => at.push(first.clone()),
            _ => match module.imports.get(first).filter(|import| import[0] != *first) {
                Some(import) => return self.home(at, &[import, rest].concat()),
                None => return at,
            },
        }
        self.home(at, rest)
    }
}

impl Module {
    fn import(&mut self, mut path: Route, tree: &UseTree) {
        let (name, alias) = match tree {
            UseTree::Path(step) => {
                path.push(step.ident.to_string());
                return self.import(path, &step.tree);
            }
            UseTree::Group(group) => {
                return group.items.iter().for_each(|tree| self.import(path.clone(), tree));
            }
            UseTree::Glob(_) => return self.mentions.push(path),
            UseTree::Name(leaf) => (&leaf.ident, &leaf.ident),
            UseTree::Rename(leaf) => (&leaf.ident, &leaf.rename),
        };
        path.push(name.to_string());
        self.imports.insert(alias.to_string(), path.clone());
        self.mentions.push(path);
    }
}

impl Visit<'_> for Module {
    fn visit_item_mod(&mut self, item: &ItemMod) {
        // The modules that are written in line are tests and generated code.
        if item.content.is_none() && !item.attrs.iter().any(is_condition) {
            self.children.push(item.ident.to_string());
        }
    }

    fn visit_item_use(&mut self, item: &ItemUse) {
        self.import(Route::new(), &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.mentions.push(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        visit::visit_path(self, path);
    }
}

fn is_condition(attribute: &Attribute) -> bool {
    attribute.path().is_ident("cfg")
}
