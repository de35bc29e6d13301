// Package subflow spreads one byte stream over several connections.
//
// A loss-based congestion control takes every lost packet for congestion. At 5% loss a TCP connection therefore
// carries about four packets in a round trip, however wide the link is. Several connections carry that many times more.
//
// The stream starts on its primary connection, as numbered segments. Once that connection is limited by loss, the
// Sender invites the Receiver to open subflows, and gives each segment to the next connection that is free. The
// Receiver restores the order. Any one connection can stall for seconds when it loses a retransmission too, so the
// Receiver also asks for an overdue segment on another connection. The Sender keeps subflows only
// while they raise the goodput. The caller provides all connections.
package subflow
