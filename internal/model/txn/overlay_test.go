package txn

import (
	"reflect"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

func TestOverlayChangeIsEncodedAndPartOfTheDigest(t *testing.T) {
	change := OverlayChange{
		PromoteRollout, []byte("app/"), 7, []string{"ring=canary", "percent=5"}, time.Minute, "ring=canary:5m",
	}
	reader := wire.NewReader(AppendRequest(nil, &Request{Overlay: &change}))
	decoded := ReadRequest(reader)
	if err := reader.Finish(); err != nil || !reflect.DeepEqual(decoded.Overlay, &change) {
		t.Errorf("decoded %+v, error %v, expected %+v", decoded.Overlay, err, change)
	}
	if decoded.Overlay.RolloutID++; decoded.Digest() == (&Request{Overlay: &change}).Digest() {
		t.Error("the changes of two rollouts have one digest")
	}
}

func TestValidateRefusesAnOverlayChangeThatWouldBeIgnoredInPart(t *testing.T) {
	prefix, canaries := []byte("app/"), []string{"ring=canary"}
	mark := kv.Op{Space: kv.System, Key: []byte("mark")}
	buildStart := func() *Request {
		return &Request{
			Overlay: &OverlayChange{Selectors: canaries}, Ops: []kv.Op{kv.DeletePrefix(kv.User, prefix), mark},
			Publication: &Publication{Prefix: prefix, IsComplete: true, Intent: &Intent{}},
		}
	}
	buildOverride := func() *Request {
		change := &OverlayChange{Action: ChangeOverride, Selectors: canaries}
		return &Request{Overlay: change, Ops: []kv.Op{{Key: prefix}}}
	}
	buildAbort := func() *Request {
		return &Request{Overlay: &OverlayChange{Action: AbortRollout, Prefix: prefix, RolloutID: 7}}
	}
	for name, test := range map[string]struct {
		build  func() *Request
		modify func(*Request)
	}{
		"start without a selector":  {buildStart, func(r *Request) { r.Overlay.Selectors = nil }},
		"start with prune":          {buildStart, func(r *Request) { r.Publication.Prune = true }},
		"start of a rollback":       {buildStart, func(r *Request) { r.GetIntent().Target = PreviousVersion }},
		"start with a freeze":       {buildStart, func(r *Request) { r.Ops = append(r.Ops, mark) }},
		"start without a rule set":  {buildStart, func(r *Request) { r.Publication = nil }},
		"start with a far deadline": {buildStart, func(r *Request) { r.Overlay.RevertAfter = MaxRevertAfter + 1 }},
		"override with a ttl":       {buildOverride, func(r *Request) { r.Ops[0].TTL = time.Hour }},
		"override with a mark":      {buildOverride, func(r *Request) { r.Ops = append(r.Ops, mark) }},
		"override with a deadline":  {buildOverride, func(r *Request) { r.Overlay.RevertAfter = time.Hour }},
		"abort of some sites":       {buildAbort, func(r *Request) { r.Overlay.Selectors = canaries }},
		"abort without an ID":       {buildAbort, func(r *Request) { r.Overlay.RolloutID = 0 }},
		"abort with a put":          {buildAbort, func(r *Request) { r.Ops = []kv.Op{{Key: prefix}} }},
	} {
		request := test.build()
		if err := request.Validate(); err != nil {
			t.Fatalf("%s: the unmodified request is invalid: %v", name, err)
		}
		if test.modify(request); errcode.Of(request.Validate()) != errcode.InvalidRequest {
			t.Errorf("%s: error = %v, expected invalid_request", name, request.Validate())
		}
	}
}
