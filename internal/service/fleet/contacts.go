package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
)

// An outage starts at a site's last contact, not at the first poll that fails: nobody may have asked for a
// status in hours. Most nodes rarely hear from a given site, but each site calls two voters every
// contactInterval. So the voters together know when it was last alive, to within that interval.

// contactsTimeout is a round trip across the world to voters that have just answered a poll.
const contactsTimeout = 500 * time.Millisecond

// contact says that the responder last heard from the site called name, age ago.
type contact struct {
	name string
	age  time.Duration
}

// recordContact notes that the node called name was alive at contactedAt. Each name has a certificate, or comes
// from a voter, which bounds their number.
func (f *Fleet) recordContact(name string, contactedAt time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if contactedAt.After(f.contactTimes[name]) {
		f.contactTimes[name] = contactedAt
	}
}

// appendContacts answers methodContacts. An open session is more precise than a site's last call, but is
// forgotten when it ends.
func (f *Fleet) appendContacts(response []byte) ([]byte, error) {
	current, err := f.loadRoster()
	if err != nil {
		return nil, err
	}
	for _, s := range current.sites {
		if silence, isKnown := f.config.Endpoint.MeasureSilence(s.name); isKnown {
			f.recordContact(s.name, time.Now().Add(-silence))
		}
	}
	var entries []byte
	var entryCount uint64
	f.visitSites(current.sites, func(s *site) {
		if contactedAt, isKnown := f.contactTimes[s.name]; isKnown {
			entries = wire.AppendUvarints(wire.AppendBytes(entries, s.name), uint64(time.Since(contactedAt)))
			entryCount++
		}
	})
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
					f.recordContact(heard.name, sentAt.Add(-heard.age))
				}
			}
		})
	})
	calls.Wait()
}
