package store

import (
	"os"
	"slices"
	"testing"
)

// FuzzDecoders gives the same bytes, behind valid checksums, to every decoder of the package.
func FuzzDecoders(f *testing.F) {
	const envelopeSize = 5
	m, s := newModel(5), openStore(f, Options{Directory: f.TempDir()})
	checkpoint := addCertifiedCheckpoint(f, s, m, 6)
	installer, _, err := transferChunks(s, s, checkpoint, nil)
	requireNoError(f, err)
	plan, err := os.ReadFile(installer.planPath)
	requireNoError(f, err)
	g := s.generation.Load()
	for _, seed := range [][]byte{
		checkpoint.Manifest.Encode(), g.encode()[envelopeSize:], plan[envelopeSize:], slices.Clone(g.frameBuffer),
		(&storedFragment{ops: m.drawOps()}).encode(),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if manifest, err := DecodeManifest(data); err == nil {
			files := newCatalog(manifest)
			decoded, err := decodeCatalog(files.encode())
			requireNoError(t, err)
			requireEqual(t, "manifest after a round trip", *decoded.checkpoints[0], *manifest)
		}
		if files, err := decodeCatalog(sealEnvelope(formatVersion, data)); err == nil {
			for _, ranges := range files.base.spaces {
				requireEqual(t, "range contains key", ranges[findRange(ranges, data)].keys.Contains(data), true)
			}
		}
		_, planError := decodeCheckpoints(sealEnvelope(formatVersion, data))
		_, fragmentError := decodeFragment(data)
		_, frameError := sliceFrame(data)
		for _, err := range []error{
			planError, fragmentError, frameError, new(frame).decode(data), newRequestIndex().addRecords(data, 0),
		} {
			if err != nil && !isDamage(err) {
				t.Errorf("error %v does not wrap ErrCorrupt", err)
			}
		}
	})
}
