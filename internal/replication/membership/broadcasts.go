package membership

import (
	"math"
	"reflect"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"github.com/hashicorp/memberlist"
)

const (
	// minMassJoinCount is the number of members, new to a node within notifyInterval, that it no longer gossips.
	// Announcing this many takes its whole gossip rate for about 5 s.
	minMassJoinCount = 32
	// aliveMessageType starts the announcement of a member in memberlist's protocol.
	aliveMessageType = 4
)

// dropAnnouncements cancels the gossip that joinedNames are alive.
//
// memberlist gossips each member that is new to the local node, even one from the table of a peer that has known it
// for months. A node that has just started would announce 10,000 members 15 times each, which takes half an hour,
// with a handshake for almost every packet, and its news of failures would wait behind that. If the members are new
// to the whole fleet, the others learn them as this node did: each exchanges tables while it misses a peer.
func dropAnnouncements(list *memberlist.Memberlist, joinedNames map[string]bool, selfName string) {
	// A message that is queued between these two calls is lost, like a datagram. Other members repeat it.
	queue := getBroadcastQueue(list)
	messages := queue.GetBroadcasts(0, math.MaxInt32)
	queue.Reset()
	var handle codec.MsgpackHandle
	decoder := codec.NewDecoderBytes(nil, &handle)
	for _, message := range messages {
		var subject struct{ Node string }
		decoder.ResetBytes(message[1:])
		_ = decoder.Decode(&subject) // memberlist has encoded it.
		if message[0] != aliveMessageType || !joinedNames[subject.Node] || subject.Node == selfName {
			queue.QueueBroadcast(keptBroadcast{subject.Node, message})
		}
	}
}

// getBroadcastQueue reads a private field, because memberlist has neither an option nor a hook for what it queues.
// The queue has its own lock. TestStartedNodeDoesNotAnnounceTheFleet fails if an upgrade changes the field.
func getBroadcastQueue(list *memberlist.Memberlist) *memberlist.TransmitLimitedQueue {
	return (*memberlist.TransmitLimitedQueue)(reflect.ValueOf(list).Elem().FieldByName("broadcasts").UnsafePointer())
}

// keptBroadcast is a memberlist.NamedBroadcast, so later news of the same member replaces it.
type keptBroadcast struct {
	memberName string
	message    []byte
}

func (b keptBroadcast) Name() string                        { return b.memberName }
func (b keptBroadcast) Message() []byte                     { return b.message }
func (keptBroadcast) Invalidates(memberlist.Broadcast) bool { return false }
func (keptBroadcast) Finished()                             {}
