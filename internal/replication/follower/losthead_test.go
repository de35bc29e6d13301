package follower

import (
	"encoding/base64"
	"net/http"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
)

func FuzzParseHeadHeader(f *testing.F) {
	encoded := base64.StdEncoding.EncodeToString(block.AppendPosition(nil, block.Origin))
	for _, seed := range []string{"", encoded, "own " + encoded, "other " + encoded, "own !"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, value string) {
		head, isValid := ParseHeadHeader(http.Header{HeadHeader: {value}}, "own")
		isForeign := !strings.HasPrefix(value, "own ")
		if isValid && isForeign || value == "own "+encoded && (!isValid || head != block.Origin) {
			t.Errorf("ParseHeadHeader(%q) = %+v, %t", value, head, isValid)
		}
	})
}
