package follower

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// Without that author, `render --haproxy-socket` replaces the whole map at each expiry of several keys.
func TestFilterKeepsOnlyTheAuthorOfAnExpiry(t *testing.T) {
	scoped := newFilter(system.NewScope("shop", []string{"a/"}))
	for author, expected := range map[string]string{block.ExpiryAuthor: block.ExpiryAuthor, "operator": ""} {
		body := scoped.filterBody(&block.Body{Transactions: []block.Transaction{
			{Modifies: true, Author: author, Ops: []kv.Op{{Kind: kv.Delete, Key: []byte("a/1")}}},
		}})
		if actual := body.Transactions[0].Author; actual != expected {
			t.Errorf("the author %q becomes %q, expected %q", author, actual, expected)
		}
	}
}
