// Package sequencer is the leader's write path. It authorizes, admits and
// evaluates requests, orders them, and seals their effects into blocks.
//
// A Core holds the logic of one term. Its driver, a Runner or the simulator, calls
// it from one goroutine and carries out the Effects that Tick returns. Work that
// grows with a request runs elsewhere: Prepare on the client's goroutine, and each
// Evaluation, compression and expiry scan in the background.
//
// A small request is evaluated inline and joins the open batch. One that is large,
// or exhausts its read budget, becomes a job. A job holds a lock on the keys that it
// read while it finishes, and writes to those keys wait in the deferred queue.
//
// Invariants:
//   - Each Submission gets exactly one Reply. A Reply that depends on the state is
//     sent only after that state has committed.
//   - The loop's work for one request is bounded, and at most logarithmic in the backlog.
//   - Every queue is bounded in bytes, and admission precedes queueing.
//   - A Submission for which Cancel returned true is never sequenced.
package sequencer
