// evencast.d.ts describes the interface.

export { Rejected } from "./link.js";
export { LostOrders, Subscriber } from "./subscriber.js";
export { Tape, TooOld } from "./tape.js";
export { Expired, Fenced, NotSent, OutcomeUnknown, Writer } from "./writer.js";
