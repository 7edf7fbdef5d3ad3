//! The estimator and the survey, against the network model in virtual time.

mod borders;
mod changes;
mod floods;
mod harness;
mod liars;
mod mixed;
mod oddities;
mod parsers;
mod path;
mod steep;
mod unvouched;
mod venues;
mod verdicts;
