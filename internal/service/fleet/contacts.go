package fleet

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport"
)

// An outage starts at a site's last contact, not at the first poll that fails: nobody may have asked for a
// status in hours. Most nodes rarely hear from a given site, but each site contacts two voters every
// contactInterval. So the voters together know when it was last alive, to within that interval.

// contactsTimeout is a round trip across the world, to a voter with which the node has a session.
const contactsTimeout = 500 * time.Millisecond

// contact says that the responder last heard from the site called name, age ago.
type contact struct {
	name string
	age  time.Duration
}

// The payloads of the datagrams on transport.ChannelFleet.
const contactRequest, contactReply = 0, 1

// exchangeDatagrams reports whether voter replies to one datagram. That costs the voter a third of a call, and it
// has hundreds of contacts a second in a large fleet.
func (f *Fleet) exchangeDatagrams(ctx context.Context, voter *site) bool {
	ctx, cancel := context.WithTimeout(ctx, contactsTimeout)
	defer cancel()
	address, err := f.config.ResolveAddress(ctx, voter.address, addressLifetime)
	if err != nil || voter.name == f.config.Name || voter.isRelayed.Load() {
		return false
	}
	for len(f.contactReplies) > 0 { // These are late.
		<-f.contactReplies
	}
	f.config.Endpoint.SendDatagrams(address, transport.ChannelFleet, []byte{contactRequest})
	for {
		select {
		case name := <-f.contactReplies:
			if name == voter.name {
				return true
			}
		case <-ctx.Done():
			return false
		}
	}
}

// callForContact reports whether voter answers a call, which outlasts packet loss and can take a tunnel. The
// refusal of a release that lacks the method keeps the session open too.
func (f *Fleet) callForContact(ctx context.Context, voter *site) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var result callResult
	result.response, result.err = f.callSite(ctx, voter, request{method: methodContact})
	return result.isAnswer()
}

// handleDatagram runs on the transport's receive path, so it must not wait for Fleet.mutex.
func (f *Fleet) handleDatagram(from transport.Identity, payload []byte) {
	f.contacts.recordContact(from.Name, time.Now())
	if bytes.Equal(payload, []byte{contactRequest}) {
		f.config.Endpoint.SendDatagrams(from.Address, transport.ChannelFleet, []byte{contactReply})
		return
	}
	select {
	case f.contactReplies <- from.Name:
	default:
	}
}

// contactTable holds when this node or a voter last heard from each node, apart from its reports. Each name has a
// certificate, or comes from a voter, which bounds their number. It is safe for concurrent use.
type contactTable struct {
	mutex sync.Mutex
	times map[string]time.Time
}

func (t *contactTable) recordContact(name string, contactedAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if contactedAt.After(t.times[name]) {
		t.times[name] = contactedAt
	}
}

// getLastContact returns the zero time if there was none.
func (t *contactTable) getLastContact(name string) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.times[name]
}

// appendContacts answers methodContacts. An open session is more precise than a site's last call, but is
// forgotten when it ends.
func (f *Fleet) appendContacts(response []byte) ([]byte, error) {
	current, err := f.loadRoster()
	if err != nil {
		return nil, err
	}
	var entries []byte
	var entryCount uint64
	for _, s := range current.sites {
		if silence, isKnown := f.config.Endpoint.MeasureSilence(s.name); isKnown {
			f.contacts.recordContact(s.name, time.Now().Add(-silence))
		}
		if contactedAt := f.contacts.getLastContact(s.name); !contactedAt.IsZero() {
			entries = wire.AppendUvarints(wire.AppendBytes(entries, s.name), uint64(time.Since(contactedAt)))
			entryCount++
		}
	}
	return append(wire.AppendUvarints(response, entryCount), entries...), nil
}

func readContact(reader *wire.Reader) contact {
	return contact{name: reader.Text(), age: max(0, time.Duration(reader.Uvarint()))}
}

// fetchContacts merges what the voters that answer have heard from each site. A failure leaves an outage undated.
func (f *Fleet) fetchContacts(ctx context.Context, current *roster) {
	ctx, cancel := context.WithTimeout(ctx, contactsTimeout)
	defer cancel()
	var calls sync.WaitGroup
	f.visitSites(current.voters, func(voter *site) {
		if voter.err != nil {
			return
		}
		calls.Go(func() {
			sentAt := time.Now()
			reader, err := f.callDirectly(ctx, voter, request{method: methodContacts})
			if err != nil {
				return
			}
			if contacts := wire.ReadList(reader, 2, readContact); reader.Finish() == nil {
				for _, heard := range contacts {
					f.contacts.recordContact(heard.name, sentAt.Add(-heard.age))
				}
			}
		})
	})
	calls.Wait()
}
