// Package blocktest builds block chains for tests and simulations.
package blocktest

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

// Key is a block.Signer and block.Verifier without secrets. It detects any
// change to a block at a fraction of the cost of a real signature.
type Key struct{}

// Sign implements block.Signer.
func (Key) Sign(hash block.Hash) []byte { return hash[:] }

// VerifyBlock implements block.Verifier.
func (k Key) VerifyBlock(signed *block.Block) error {
	if !bytes.Equal(k.Sign(signed.Hash()), signed.Signature()) {
		return errors.New("signature does not match the block hash")
	}
	return nil
}

// SignProof implements gossip.ProofKey. The result has the length of a real signature.
func (Key) SignProof(message []byte) []byte {
	hash := sha256.Sum256(message)
	return bytes.Repeat(hash[:], 5)
}

// VerifyProof implements gossip.ProofKey.
func (k Key) VerifyProof(message, signature []byte) error {
	if !bytes.Equal(k.SignProof(message), signature) {
		return errors.New("signature does not match the proof")
	}
	return nil
}

// Chain seals consecutive blocks. Tests may change its fields between blocks.
type Chain struct {
	Head block.Position
	Term uint64
	// Time is the wall time of the last block. Its elapsed time is ElapsedOffset more.
	Time, ElapsedOffset int64
	// IsBeforeSwitch selects block.Format2, which has no ElapsedOffset.
	IsBeforeSwitch bool
	Signer         block.Signer
}

// NewChain returns a Chain at block.Origin that signs with Key.
func NewChain() *Chain {
	return &Chain{
		Head: block.Origin, Term: 1, Time: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano(), Signer: Key{},
	}
}

// SealBody returns the next block, one millisecond after the last.
func (c *Chain) SealBody(body *block.Body) *block.Block {
	c.Time += int64(time.Millisecond)
	stamp := block.NewStamp(c.Time, c.Time+c.ElapsedOffset)
	if c.IsBeforeSwitch {
		stamp = block.NewFormat2Stamp(c.Time)
	}
	sealed := block.SealWithStamp(c.Head, c.Term, stamp, body, c.Signer)
	c.Head = sealed.Position()
	return sealed
}

// SealOps returns the next block, with one transaction of ops.
func (c *Chain) SealOps(ops ...kv.Op) *block.Block {
	return c.SealBody(&block.Body{Transactions: []block.Transaction{{Modifies: true, Ops: ops}}})
}

// Put returns an operation that sets a user key.
func Put(key, value string) kv.Op { return kv.Op{Kind: kv.Put, Key: []byte(key), Value: []byte(value)} }
