package reliable

import "bytes"

// ChannelCount is the number of distinct Header.Channel values.
const ChannelCount = 16

// Kind says what a record means.
type Kind byte

// Exported kinds reach the Handler; the others are internal to a Conn.
const (
	// KindMessage has its sequence number within the channel as ID.
	KindMessage Kind = iota
	// KindRequest and the five kinds after it have a call's ID.
	KindRequest
	KindBulkRequest
	KindResponse
	KindError
	KindRejection
	KindCancel
	// KindCredit returns ID bytes of a channel's message window.
	KindCredit

	// kindFragment and the four kinds after it have a transfer's ID.
	kindFragment
	// kindAbort: the sender will not complete the transfer.
	kindAbort
	// kindPause: the receiver lacks memory and discards the first pass.
	kindPause
	// kindResume: the receiver has reserved memory; send everything again.
	kindResume
	// kindDone: the receiver has the whole message.
	kindDone
	kindKeepalive
	// kindDropGroup: the sender will not complete the group with this ID. It only answers a KindCancel
	// with allowsDrop, since an earlier release refuses an unknown kind.
	kindDropGroup
)

// allowsDrop is the first byte of the payload of a KindCancel.
const allowsDrop = 1

// Header identifies a message.
type Header struct {
	Kind    Kind
	Channel uint8
	ID      uint64
}

// Outgoing is a message to send. Its Payload must not change after Conn.Send.
type Outgoing struct {
	Header
	Payload []byte
	// IsBackground makes the message yield to all other traffic.
	IsBackground bool
	// IsDelayTolerant gives a small message only the parity of bulk data, so its loss costs a round trip more often.
	IsDelayTolerant bool
	// OnDone, if set, runs when a response is delivered or the peer cancels it.
	OnDone func()

	lane *lane
	// isSent is set once every byte was in a group, so the peer may have it.
	isSent, isDelivered, isCancelled bool

	// transferID is zero until the first fragment is built.
	transferID uint64
	// offset is the start of the next fragment.
	offset              int
	isPaused, isResumed bool
	// groups holds the fragments so far of a background message.
	groups []*group
}

// IsSent reports whether the message may have reached the peer's Handler.
func (m *Outgoing) IsSent() bool { return m.isSent }

// queueSize includes the bookkeeping, so that empty messages are bounded too.
func (m *Outgoing) queueSize() int { return len(m.Payload) + 96 }

func (m *Outgoing) notifyDone() {
	if m.OnDone != nil {
		m.OnDone()
	}
}

func (m *Outgoing) remainingSize() int { return len(m.Payload) - m.offset }

// Incoming is a received message.
type Incoming struct {
	Header
	// Size is the length of the payload.
	Size int
	// Reservation is nil for a small message. Otherwise the Handler must release
	// it once the payload is consumed.
	Reservation *Reservation
	// IsDiscarded is set for a request that has no payload, because its Size is over the limit of the Budget.
	IsDiscarded bool

	payload   []byte
	fragments [][]byte
	// groups is the memory of fragments.
	groups [][]byte
}

// TakePayload returns the payload, once. It copies a large message, so call it
// outside the receive path.
func (m *Incoming) TakePayload() []byte {
	if m.fragments == nil {
		return m.payload
	}
	payload := bytes.Join(m.fragments, nil)
	for _, group := range m.groups {
		releaseGroup(group)
	}
	clear(m.fragments)
	clear(m.groups)
	return payload
}
