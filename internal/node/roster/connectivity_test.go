package roster

import (
	"errors"
	"log/slog"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/transport"
)

// monitorFixture makes one observation for each second of its own time.
type monitorFixture struct {
	ConnectivityMonitor
	observed Observation
	log      strings.Builder
}

func newMonitorFixture() *monitorFixture {
	f := &monitorFixture{observed: Observation{HasPeers: true, Time: time.Unix(1e9, 0)}}
	f.Logger = slog.New(slog.NewTextHandler(&f.log, nil))
	return f
}

func (f *monitorFixture) observeFor(seconds int, updates ...func(*Observation)) {
	for range seconds {
		f.observed.Time = f.observed.Time.Add(time.Second)
		for _, update := range updates {
			update(&f.observed)
		}
		f.Observe(f.observed)
	}
}

// expectLines requires the log since the last call to have one line for each text.
func (f *monitorFixture) expectLines(t *testing.T, texts ...string) {
	t.Helper()
	lines := strings.FieldsFunc(f.log.String(), func(r rune) bool { return r == '\n' })
	f.log.Reset()
	if len(lines) != len(texts) {
		t.Fatalf("log = %q, expected %q", lines, texts)
	}
	for i, line := range lines {
		if !strings.Contains(line, texts[i]) {
			t.Errorf("line %q lacks %q", line, texts[i])
		}
	}
}

func receivePacket(o *Observation) { o.PacketsReceived++; o.PacketsAuthenticated++ }

func failSend(o *Observation) {
	o.SendFailure = &transport.SendFailure{
		From: netip.MustParseAddrPort("192.0.2.1:7400"), To: netip.MustParseAddrPort("[2001:db8::1]:7400"),
		Err: syscall.ENETUNREACH, Time: o.Time,
	}
}

func TestLosingEveryPeerLogsOneWarningWithTheCause(t *testing.T) {
	for cause, update := range map[string]func(*Observation){
		"no packet arrives":  func(*Observation) {},
		"an IPv6 route":      failSend,
		"dev isolate":        func(o *Observation) { o.IsIsolated = true },
		"retired this node":  func(o *Observation) { o.PacketsReceived++ },
		"rejects its peers'": func(o *Observation) { o.PacketsReceived++; o.HandshakesRejected++ },
		"has expired":        func(o *Observation) { o.CertificateError = errors.New("has expired") },
		"no such host":       func(o *Observation) { o.NameError = errors.New("no such host") },
	} {
		t.Run(cause, func(t *testing.T) {
			f := newMonitorFixture()
			f.observeFor(10, receivePacket)
			f.observeFor(100, update)
			f.expectLines(t, cause)
			if !strings.Contains(f.GetCause(), cause) {
				t.Errorf("cause = %q, expected %q", f.GetCause(), cause)
			}
			f.observeFor(100, receivePacket)
			f.expectLines(t, "peers are reachable again")
			if f.GetCause() != "" {
				t.Errorf("cause after the recovery = %q", f.GetCause())
			}
		})
	}
}

func TestFailingSendsLogOneWarning(t *testing.T) {
	f := newMonitorFixture()
	f.observeFor(1, receivePacket, failSend)
	f.observeFor(600, receivePacket)
	f.observeFor(1, receivePacket, failSend)
	f.expectLines(t, "to [2001:db8::1]:7400 fails: network is unreachable")
	f.observed.SendFailure = nil
	f.observeFor(100, receivePacket)
	f.expectLines(t, "no longer fail")
}

func TestShortInterruptionsAndASingleNodeLogNothing(t *testing.T) {
	f := newMonitorFixture()
	for range 10 {
		f.observeFor(1, receivePacket, func(o *Observation) { o.SendFailure = nil })
		f.observeFor(confirmationCount-1, failSend)
	}
	f.observed.HasPeers, f.observed.SendFailure = false, nil
	f.observeFor(100)
	f.expectLines(t)
}
