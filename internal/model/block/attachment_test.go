package block_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
)

const attachedStagingID = 4

// buildBodyWithAttachments includes one attachment for each of valueSizes, and announces them again.
func buildBodyWithAttachments(t testing.TB, valueSizes ...int) *block.Body {
	body := buildFullBody()
	body.Prefetch = &block.PrefetchStep{ID: 3, FirstAnnounced: 9, FirstIncluded: 5, StagingID: attachedStagingID}
	for i, size := range valueSizes {
		attachment := &block.Attachment{Fragment: block.Fragment{
			Ops: []kv.Op{{Key: []byte("k"), Value: bytes.Repeat([]byte{byte(i)}, size)}}, PartialValue: []byte("p"),
		}}
		if err := attachment.Compress(); err != nil {
			t.Fatal(err)
		}
		body.Attachments = append(body.Attachments, attachment)
		body.Prefetch.Included = append(body.Prefetch.Included, attachment.Info)
	}
	body.Prefetch.Announced = body.Prefetch.Included
	return body
}

func TestAttachmentsAreDecodedAsTheFirstFragments(t *testing.T) {
	// The second case exceeds the buffer of a reused decoder.
	for _, valueSizes := range [][]int{{10, 20}, {400_000, 400_000, 400_000, 10}} {
		body, expected := buildBodyWithAttachments(t, valueSizes...), buildFullBody()
		expected.Transactions = body.Transactions // Sealing assigns their indexes.
		for i, attachment := range body.Attachments {
			expected.Fragments = slices.Insert(expected.Fragments, i, attachment.Fragment)
			expected.Fragments[i].StagingID = attachedStagingID
		}
		parsed, err := block.Parse(blocktest.NewChain().SealBody(body).Bytes())
		if err != nil || parsed.Verify(blocktest.Key{}) != nil ||
			!reflect.DeepEqual(parsed.GetPrefetchStep(), body.Prefetch) {
			t.Fatalf("Parse = %v, expected a valid block with the step %+v", err, body.Prefetch)
		}
		for _, decoder := range []*block.Decoder{{}, block.NewDecoder()} {
			if decoded, err := decoder.DecodeBody(parsed); err != nil || !reflect.DeepEqual(decoded, expected) {
				t.Errorf("the body with values of %v bytes differs after decoding; error = %v", valueSizes, err)
			}
		}
	}
}

func TestDetachedBlockIsValidOnlyWhereItIsExpected(t *testing.T) {
	body := buildBodyWithAttachments(t, 10, 20)
	complete := blocktest.NewChain().SealBody(body)
	detached, err := block.ParseDetached(complete.Detach().Bytes())
	if err != nil || detached.Position() != complete.Position() || detached.Verify(blocktest.Key{}) != nil {
		t.Fatalf("ParseDetached = %v, expected a valid block at %v", err, complete.Position())
	}
	_, parseErr := block.Parse(detached.Bytes())
	_, storedErr := block.ParseStored(detached.Bytes())
	_, decodeErr := detached.DecodeBody()
	for _, err := range []error{parseErr, storedErr, decodeErr} {
		if !errors.Is(err, block.ErrDetached) {
			t.Errorf("error = %v, expected ErrDetached", err)
		}
	}
	if _, err := block.ParseDetached(complete.Bytes()); err == nil {
		t.Error("ParseDetached accepts a block with its attachments")
	}
	attached := detached.Attach([][]byte{body.Attachments[0].Data, body.Attachments[1].Data})
	if !bytes.Equal(attached.Bytes(), complete.Bytes()) {
		t.Error("Attach does not restore the complete block")
	}
}

func TestCheckerFollowsAStagingThroughItsAttachments(t *testing.T) {
	for name, test := range map[string]struct {
		damage  func(*block.Body)
		isValid bool
	}{
		"intact":            {func(*block.Body) {}, true},
		"another staging":   {func(body *block.Body) { body.Prefetch.StagingID++ }, false},
		"another order":     {func(body *block.Body) { slices.Reverse(body.Attachments) }, false},
		"a step omits them": {func(body *block.Body) { body.Prefetch.Included = nil }, false},
	} {
		body, reference := buildBodyWithAttachments(t, 10, 20), block.StagedReference{ID: attachedStagingID}
		for _, fragment := range []block.Fragment{
			body.Attachments[0].Fragment, body.Attachments[1].Fragment, body.Fragments[0],
		} {
			fragment.StagingID = attachedStagingID
			reference.FragmentCount, reference.Hash = reference.FragmentCount+1, fragment.ExtendHash(reference.Hash)
		}
		body.Transactions = []block.Transaction{{Modifies: true, Staged: &reference}}
		test.damage(body)
		err := new(block.Checker).CheckDraft(block.NewDraft(block.Origin, 1, block.NewStamp(0, 0), body))
		if (err == nil) != test.isValid {
			t.Errorf("%s: CheckDraft = %v, expected success: %t", name, err, test.isValid)
		}
	}
}
