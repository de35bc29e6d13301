package source

import (
	"strings"
	"testing"
	"unicode"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/store"
)

type untrustedSigner struct{}

func (untrustedSigner) Sign(block.Hash) []byte { return nil }

func TestFindLastUntrustedBlock(t *testing.T) {
	// Each letter is a block and names its term. Upper case is untrusted.
	for _, log := range []string{"", "a", "A", "aaabbb", "AAAaaaa", "aaaBbbccccc", "AaabbCCdddddd", "aaaaB"} {
		opened, err := store.Open(store.Options{Directory: t.TempDir()})
		testutil.RequireNoError(t, err)
		chain := blocktest.NewChain()
		for _, letter := range log {
			chain.Term, chain.Signer = uint64(unicode.ToLower(letter)), (blocktest.Key{})
			if unicode.IsUpper(letter) {
				chain.Signer = untrustedSigner{}
			}
			testutil.RequireNoError(t, opened.Apply(chain.SealBody(&block.Body{})))
		}
		server := &Server{config: Config{Store: opened, Verifier: blocktest.Key{}}}
		actual, expected := server.FindLastUntrustedBlock().Sequence,
			uint64(strings.LastIndexFunc(log, unicode.IsUpper)+1)
		if actual != expected {
			t.Errorf("log %q: last untrusted sequence = %d, expected %d", log, actual, expected)
		}
		testutil.RequireNoError(t, opened.Close())
	}
}
