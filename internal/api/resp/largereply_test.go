package resp

import (
	"io"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/base/timeslice"
	"github.com/hulvane/epilog/internal/base/timeslice/timeslicetest"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestLargeReplyEndsWithItsToken(t *testing.T) {
	const valueSize, valueCount = 1 << 20, 40
	f := startFixture(t, Config{})
	f.putPairs("a", strings.Repeat("v", valueSize))
	c := f.connect()
	c.runScript("AUTH " + f.CreateToken(apitypes.Token{Name: "edge", ReadPrefixes: []string{"a"}}) + " => +OK")
	c.sendText(encodeRequest(strings.Fields("MGET" + strings.Repeat(" a", valueCount))...))
	_, err := c.replies.Peek(1)
	testutil.RequireNoError(t, err)
	_, err = f.Service.RevokeToken(t.Context(), f.Admin, "edge")
	testutil.RequireNoError(t, err)
	if size, _ := io.Copy(io.Discard, c.replies); size >= valueSize*valueCount {
		t.Errorf("received %d bytes, expected the reply to end with the token", size)
	}
}

func TestLargeGetTakesATimeSlice(t *testing.T) {
	f := startFixture(t, Config{IsLoopback: true})
	f.putPairs("a", strings.Repeat("v", timeslice.LargeValueSize))
	timeslicetest.RequireWaitForSlot(t, "writeOptional", func() {
		c := f.connect()
		defer c.Close()
		c.runScript("GET a => vvv...")
	})
}
