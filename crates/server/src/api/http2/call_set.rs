//! The unary calls that one connection has open.
//!
//! A new call takes the place that was left last. So it allocates nothing, and finds its memory in the processor's cache.

use super::agenda::{Agenda, Bell, Item};
use crate::admission::{TimeSlicer, Unstarted};
use slab::Slab;
use std::pin::Pin;
use std::sync::Arc;

/// A connection keeps so many empty places, and one more for each call that it has open.
const SPARE_PLACES: usize = 4;

pub(super) struct CallSet<'a, F> {
    agenda: &'a Arc<Agenda>,
    slicer: &'a TimeSlicer,
    places: Slab<Place<F>>,
    empty: Vec<usize>,
}

struct Place<F> {
    call: Pin<Box<Option<F>>>,
    bell: Bell,
    unstarted: Option<Unstarted>,
    promises_time: bool,
}

impl<'a, F: Future<Output = ()>> CallSet<'a, F> {
    pub fn new(agenda: &'a Arc<Agenda>, slicer: &'a TimeSlicer) -> Self {
        CallSet { agenda, slicer, places: Slab::new(), empty: Vec::new() }
    }

    /// It first runs after all that is on the agenda now.
    pub fn add(&mut self, call: F, promises_time: bool) {
        let number = self.empty.pop().unwrap_or_else(|| {
            let bell = self.agenda.bell(Item::Call(self.places.vacant_key() as u32));
            self.places.insert(Place { call: Box::pin(None), bell, unstarted: None, promises_time })
        });
        let place = &mut self.places[number];
        place.call.set(Some(call));
        (place.unstarted, place.promises_time) = (Some(self.slicer.begin_call()), promises_time);
        place.bell.ring();
    }

    /// A bell may ring after its call has ended. That does no harm. Returns whether the call promises time.
    pub fn run(&mut self, number: u32) -> bool {
        let Some(Place { call, bell, unstarted, promises_time }) = self.places.get_mut(number as usize)
        else {
            return false;
        };
        let (context, promises_time) = (&mut bell.answer(), *promises_time);
        *unstarted = None;
        if call.as_mut().as_pin_mut().is_some_and(|call| call.poll(context).is_ready()) {
            call.set(None);
            self.empty.push(number as usize);
            while self.empty.len() > SPARE_PLACES + self.places.len() - self.empty.len() {
                self.places.remove(self.empty.swap_remove(0));
            }
        }
        promises_time
    }
}

#[tokio::test]
async fn the_places_of_a_burst_are_given_up_once_it_has_been_answered() {
    let ([account, _], agenda) = (crate::admission::two_sources(), Agenda::new());
    let mut calls = CallSet::new(&agenda, &account.slicer);
    (0..2000).for_each(|_| calls.add(std::future::ready(()), false));
    assert!(account.slicer.has_backlog());
    while let Some(Item::Call(place)) = agenda.next_or_sleep(std::task::Waker::noop()) {
        calls.run(place);
    }
    assert_eq!((calls.places.len(), account.slicer.has_backlog()), (SPARE_PLACES, false));
}
