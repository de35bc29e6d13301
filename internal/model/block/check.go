package block

import (
	"fmt"
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/model/kv"
)

// Checker refuses the blocks of one term that a node could not decode or apply. Such a block
// would stop every node once it committed. The zero value is ready to use.
type Checker struct {
	// stagings holds the fragments so far of each open staging, by ID.
	stagings map[uint64]StagedReference
}

// CheckDraft takes each Draft of the term, in order. After an error, no later one may be proposed.
func (c *Checker) CheckDraft(draft *Draft) error {
	_, err := draft.compressBody()
	if err == nil {
		err = c.checkStagings(draft.body)
	}
	if err != nil {
		return fmt.Errorf("check block %d: %w", draft.header.Sequence, err)
	}
	return nil
}

func (c *Checker) checkStagings(body *Body) error {
	if c.stagings == nil {
		c.stagings = map[uint64]StagedReference{}
	}
	if err := c.checkAttachments(body); err != nil {
		return err
	}
	for _, fragment := range body.Fragments {
		c.addFragment(fragment)
	}
	for i := range body.Transactions {
		if staged := body.Transactions[i].Staged; staged != nil {
			if expected := c.stagings[staged.ID]; *staged != expected {
				return fmt.Errorf("transaction %d commits staging %+v, expected %+v", i, *staged, expected)
			}
			delete(c.stagings, staged.ID)
		}
	}
	for _, id := range body.AbortedStagings {
		delete(c.stagings, id)
	}
	return nil
}

func (c *Checker) addFragment(fragment Fragment) {
	previous := c.stagings[fragment.StagingID]
	c.stagings[fragment.StagingID] = StagedReference{
		ID: fragment.StagingID, FragmentCount: previous.FragmentCount + 1, Hash: fragment.ExtendHash(previous.Hash),
	}
}

// checkAttachments relies on Attachment.Compress for the encoding of each one.
func (c *Checker) checkAttachments(body *Body) error {
	var included []AttachmentInfo
	if body.Prefetch != nil {
		included = body.Prefetch.Included
	}
	isIncluded := func(attachment *Attachment, info AttachmentInfo) bool { return attachment.Info == info }
	if !slices.EqualFunc(body.Attachments, included, isIncluded) {
		return fmt.Errorf("its %d attachments differ from the %d of its step", len(body.Attachments), len(included))
	}
	size := 0
	for _, attachment := range body.Attachments {
		fragment := attachment.Fragment
		fragment.StagingID, size = body.Prefetch.StagingID, size+attachment.decodedSize
		c.addFragment(fragment)
	}
	if size > MaxBodySize {
		return fmt.Errorf("its attachments have %d bytes, over the limit of %d", size, MaxBodySize)
	}
	return nil
}

// checkEncodedBody applies the limit and the decoder of DecodeBody.
func checkEncodedBody(encoded []byte, header Header) error {
	if len(encoded) > MaxBodySize {
		return fmt.Errorf("body has %d bytes, over the limit of %d", len(encoded), MaxBodySize)
	}
	return useCheckDecoder(func(decoder *Decoder) error {
		_, err := decoder.decodeBody(encoded, header)
		return err
	})
}

func useCheckDecoder(use func(*Decoder) error) error {
	decoder := checkDecoders.Get().(*Decoder)
	defer checkDecoders.Put(decoder)
	err := use(decoder)
	clear(decoder.ops[:decoder.usedOpCount])
	decoder.usedOpCount = 0
	return err
}

// checkDecoders reuse only their operations, which take four times the bytes of a fragment of short keys.
var checkDecoders = sync.Pool{New: func() any { return &Decoder{ops: make([]kv.Op, ReusedOpCount)} }}
