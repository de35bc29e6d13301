package fleet

import (
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestReasonSaysThatASiteIsFallingFurtherBehind(t *testing.T) {
	link := &apitypes.Link{ReceiveBytesPerSecond: 410_000, LogBytesPerSecond: 650_000, Loss: 0.12, LosingForMs: 95_000}
	decoded, err := decodeReport(wire.NewReader(appendReport(nil, 0, apitypes.Status{Link: link})), time.Now())
	if err != nil {
		t.Fatal(err)
	}
	const expected = "falling further behind for 1m35s: it receives 410 kB/s with 12% packet loss, " +
		"and the log needs 650 kB/s"
	if reason := explainLag(decoded.report); !strings.HasPrefix(reason, expected) {
		t.Errorf("reason = %q, expected it to start with %q", reason, expected)
	}
	decoded.report.Link.LosingForMs = 0
	if reason := explainLag(decoded.report); strings.Contains(reason, "falling") {
		t.Errorf("reason = %q for a site that is gaining", reason)
	}
}
