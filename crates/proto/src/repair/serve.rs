//! Answers other nodes' fetches from the log. A long answer goes a slice at a time, so that it
//! floods neither this node's thread nor the asker's socket. A fetch for a batch that is named but not
//! yet released waits here until it is.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::time::Duration;

use evencast_types::{Instant, NodeId};

use super::{MAX_WINDOW_BYTES, SLICE_BYTES};
use crate::admission::pace::Pace;
use crate::context::Context;
use crate::crypto::Suite;
use crate::store::Store;
use crate::stream::Streams;
use crate::stream::embargo::embargo_for;
use crate::wire::batch::{Header, Receipt};
use crate::wire::{Fetch, Fetched, Frame, Head, MAX_FRAMES_BYTES, Piece};

const FETCH_COST: Duration = Duration::from_micros(50);
/// A peer's allowance holds 1 Gbit/s of answers, which leaves it some to ask with.
const PEER_NS_PER_BYTE: u64 = 8;
/// 800 Mbit/s of first slices. Past it each fetch still gets one batch, so repair outlasts any catching up.
const FIRST_SLICE_NS_PER_BYTE: u64 = 10;
const FIRST_SLICE_BURST: Duration = Duration::from_millis(20);
/// With a slice each time, about 500 Mbit/s for all long answers together.
const SLICE_EVERY: Duration = Duration::from_millis(1);
const MAX_ANSWERS: usize = 128;
const MAX_ANSWERS_EACH: usize = 16;
const MAX_EARLY: usize = 2048;
const MAX_EARLY_EACH: usize = 128;

struct Answer {
    to: NodeId,
    until: u64,
    left_bytes: u32,
    fetched: Fetched,
}

#[derive(Default)]
pub(crate) struct Server {
    first_slices: Pace,
    /// They take turns.
    answers: VecDeque<Answer>,
    next_slice: Instant,
    /// Fetches that wait, each with when its first batch is released, the soonest first.
    early: VecDeque<(Instant, NodeId, Fetch)>,
    /// The last peer to show that its copies up to this head are overdue. Its fetches come in the same breath.
    overdue: Option<(NodeId, Head)>,
}

impl Server {
    /// Only a later batch tells the hash of one that is not released, and timed copies come in order. So a
    /// peer that knows `later` has lost what it lacks before it, and need not wait.
    pub fn handle_later_batch<L: Store>(&mut self, streams: &Streams<L>, from: NodeId, later: &Header) {
        let (publisher, end) = (later.publisher, later.previous.end);
        if streams
            .batch_after(publisher, end.saturating_sub(1))
            .is_some_and(|it| it.receipt().place() == later.previous)
        {
            self.overdue = Some((from, Head { publisher, end }));
        }
    }

    /// The end of what `to` may be given.
    fn released<L: Store>(
        &self,
        now: Instant,
        context: &Context,
        streams: &Streams<L>,
        to: NodeId,
        publisher: NodeId,
    ) -> u64 {
        let overdue = self.overdue.filter(|&(peer, head)| peer == to && head.publisher == publisher);
        let overdue = overdue.map_or(0, |(_, head)| head.end.min(streams.head(publisher).end));
        streams.released(now, publisher, embargo_for(context.rtt(to))).max(overdue)
    }

    pub fn handle_fetch<S: Suite, L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
        to: NodeId,
        fetch: Fetch,
    ) {
        let (Fetch { publisher, after, limit_bytes, .. }, embargo) = (fetch, embargo_for(context.rtt(to)));
        context.charge(now, to, FETCH_COST);
        self.early.retain(|&(_, peer, it)| (peer, it.publisher, it.after) != (to, publisher, after));
        if limit_bytes > 0
            && after >= self.released(now, context, streams, to, publisher)
            && let Some(named_at) = streams
                .embargo
                .embargoed(now, publisher, embargo)
                .filter(|it| it.end > after)
                .map(|it| it.at)
                .min()
            && self.early.len() < MAX_EARLY
            && self.early.iter().filter(|(_, peer, _)| *peer == to).count() < MAX_EARLY_EACH
        {
            let embargo_ends = named_at + embargo;
            self.early.insert(
                self.early.partition_point(|(at, ..)| *at <= embargo_ends),
                (embargo_ends, to, fetch),
            );
        } else {
            self.answer::<S, L>(now, context, streams, to, fetch);
        }
    }

    fn answer<S: Suite, L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
        to: NodeId,
        Fetch { publisher, after, until, limit_bytes }: Fetch,
    ) {
        let head = self.released(now, context, streams, to, publisher);
        // A batch whose key has been revoked is as good as gone: nobody could check it.
        let roster = &context.roster;
        let can_be_checked =
            |it: Receipt| it.is_signed::<S>(roster) || it.is_signed_by_former_key::<S>(roster);
        let floor = match streams.batch_after(publisher, after).filter(|next| next.header().end() <= head) {
            Some(next) if limit_bytes == 0 && !can_be_checked(next.receipt()) => head,
            Some(next) => next.header().previous.end.max(after),
            None => after,
        };
        context.counters.fetches_served += 1;

        // A fetch that covers an earlier one's ground replaces it.
        self.answers.retain(|it| !(it.to == to && it.fetched.publisher == publisher && it.until == until));
        let slice_bytes = if self.first_slices.allows(now, FIRST_SLICE_BURST) { SLICE_BYTES } else { 1 };
        let has_room = self.answers.len() < MAX_ANSWERS
            && self.answers.iter().filter(|it| it.to == to).count() < MAX_ANSWERS_EACH;
        let left_bytes = limit_bytes.min(if has_room { MAX_WINDOW_BYTES } else { slice_bytes });
        let answer =
            Answer { to, until, left_bytes, fetched: Fetched { publisher, after, sent: after, head, floor } };
        let bytes = self.send_slice(now, context, streams, answer, slice_bytes);
        if slice_bytes > 1 {
            self.first_slices.charge(now, Duration::from_nanos(u64::from(bytes) * FIRST_SLICE_NS_PER_BYTE));
        }
    }

    pub fn timeout(&self) -> Instant {
        let next_slice = if self.answers.is_empty() { Instant::NEVER } else { self.next_slice };
        self.early.front().map_or(next_slice, |it| it.0.min(next_slice))
    }

    pub fn handle_timeout<S: Suite, L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
    ) {
        while let Some((_, to, fetch)) = self.early.pop_front_if(|it| it.0 <= now) {
            self.answer::<S, L>(now, context, streams, to, fetch);
        }
        if self.next_slice <= now
            && let Some(answer) = self.answers.pop_front()
        {
            let bytes = self.send_slice(now, context, streams, answer, SLICE_BYTES);
            self.next_slice = now + SLICE_EVERY * bytes.max(SLICE_BYTES / 16) / SLICE_BYTES;
        }
    }

    /// Sends about `slice_bytes` more of `answer`, and ends or queues it. Returns the bytes sent.
    fn send_slice<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
        mut answer: Answer,
        slice_bytes: u32,
    ) -> u32 {
        let Answer { to, until, left_bytes, ref mut fetched } = answer;
        fetched.head = self.released(now, context, streams, to, fetched.publisher);
        let (mut datagram, mut bytes, mut has_more) = (Vec::new(), 0, false);
        let mut pack = |frame: Frame<'_>| {
            let start = datagram.len();
            frame.encode(&mut datagram);
            if datagram.len() > MAX_FRAMES_BYTES {
                let next = datagram.split_off(start);
                context.outbox.push_back((to, std::mem::replace(&mut datagram, next).into()));
            }
        };
        streams.store.read(fetched.publisher, fetched.sent, &mut |batch| {
            let header = batch.header();
            has_more = header.end() <= fetched.head && header.previous.end < until && bytes < left_bytes;
            if !has_more || bytes >= slice_bytes {
                return ControlFlow::Break(());
            }
            Piece::cut(&batch).for_each(|piece| pack(Frame::Repair { piece }));
            (fetched.sent, bytes, has_more) = (header.end(), bytes + batch.bytes().len() as u32, false);
            ControlFlow::Continue(())
        });
        if has_more {
            answer.left_bytes -= bytes;
            self.answers.push_back(answer);
        } else {
            pack(Frame::Fetched { fetched: *fetched });
        }
        context.outbox.push_back((to, datagram.into()));
        context.charge(now, to, Duration::from_nanos(u64::from(bytes) * PEER_NS_PER_BYTE));
        bytes
    }
}
