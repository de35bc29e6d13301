package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
)

// ErrChunkNotFound reports a chunk of which the store has no intact copy.
var ErrChunkNotFound = errors.New("chunk not found")

// maxCertificates exceeds the number of checkpoints by which a node can lag in practice.
const maxCertificates = 64

// Checkpoint is a manifest and the signed block whose Certificate vouches for it.
type Checkpoint struct {
	Manifest    *Manifest
	Certificate *block.Block
}

// Check verifies that the certificate names the manifest. It does not verify
// the block's signature.
func (c Checkpoint) Check() error {
	body, err := c.Certificate.DecodeBody()
	if err != nil {
		return err
	}
	expected := block.CheckpointAttestation{Sequence: c.Manifest.Position.Sequence, ManifestHash: c.Manifest.Hash()}
	if body.Certificate == nil || *body.Certificate != expected {
		return fmt.Errorf("block %d does not certify manifest %s of checkpoint %d",
			c.Certificate.Sequence, expected.ManifestHash, expected.Sequence)
	}
	return nil
}

// loggedCertificate locates a certificate. Its block follows the checkpoint, so
// the log retains it for as long as the checkpoint is kept.
type loggedCertificate struct {
	block.CheckpointAttestation
	blockSequence uint64
}

func (g *generation) addCertificate(added loggedCertificate) {
	kept := g.certificates[max(0, len(g.certificates)-maxCertificates):]
	g.certificates = append(slices.Clip(kept), added)
	g.checkCertificate(added)
}

// checkCertificate reports damage if this node computed another manifest than the voters.
func (g *generation) checkCertificate(certificate loggedCertificate) {
	for _, manifest := range g.checkpoints {
		if manifest.Position.Sequence == certificate.Sequence && manifest.Hash() != certificate.ManifestHash {
			g.health.reportDamage(fmt.Errorf("checkpoint %d has manifest hash %s, but the voters certified %s",
				certificate.Sequence, manifest.Hash(), certificate.ManifestHash))
		}
	}
}

// NewestCheckpoint returns the newest complete checkpoint, certified or not.
func (s *Store) NewestCheckpoint() (*Manifest, bool) {
	checkpoints := s.lockGeneration().checkpoints
	s.applyMutex.Unlock()
	if len(checkpoints) == 0 || checkpoints[len(checkpoints)-1].Position == block.Origin {
		return nil, false
	}
	return checkpoints[len(checkpoints)-1], true
}

// CertifiedCheckpoint returns the newest complete checkpoint whose certificate
// is in the log. A replica that is writing the next one has only some of its chunks.
func (s *Store) CertifiedCheckpoint() (Checkpoint, bool) {
	g := s.lockGeneration()
	checkpoints, certificates := g.checkpoints, g.certificates
	s.applyMutex.Unlock()
	for _, manifest := range slices.Backward(checkpoints) {
		for _, certificate := range certificates {
			if certificate.Sequence != manifest.Position.Sequence || certificate.ManifestHash != manifest.Hash() {
				continue
			}
			if blocks, err := g.readBlocks(certificate.blockSequence, 1); err == nil {
				return Checkpoint{Manifest: manifest, Certificate: blocks[0]}, true
			}
		}
	}
	return Checkpoint{}, false
}

// HasChunk reports whether a checkpoint or the open Installer has a chunk.
func (s *Store) HasChunk(hash block.Hash) bool {
	if installer := s.installer.Load(); installer != nil && installer.hasChunk(hash) {
		return true
	}
	return (*s.generation.Load().liveChunks.Load())[hash] > 0
}
