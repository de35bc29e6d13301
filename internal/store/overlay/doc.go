// Package overlay resolves the state of one site: the base, under the overlays that the site sees.
//
// Package system defines what is stored. A Catalog holds the decoded records of one state, and gives each site a
// Stack: the overlays that it sees, indexed by key. A State reads user keys through a Stack.
//
// Invariants:
//   - The records, the site's labels and the entries all come from one view. So an index and a site name one
//     state, on every node, and no reader sees a part of a stage or of an abort.
//   - A key outside every overlay of a Stack is read from the view as if there were none.
//   - Nothing here depends on time, or on anything but the view.
package overlay
