package watch

// ValueParts loads, in order, the parts of a value that precede the Value of its operation. It is nil unless
// the value spans fragments. Watchers do not join them, because each would then hold up to kv.MaxValueSize.
type ValueParts []func() ([]byte, error)

// VisitValue visits each part, and then lastPart, until visit returns false. It can be called repeatedly.
func (p ValueParts) VisitValue(lastPart []byte, visit func([]byte) bool) error {
	for _, loadPart := range p {
		part, err := loadPart()
		if err != nil || !visit(part) {
			return err
		}
	}
	visit(lastPart)
	return nil
}

// AppendValue appends the whole value that ends with lastPart.
func (p ValueParts) AppendValue(buffer, lastPart []byte) ([]byte, error) {
	err := p.VisitValue(lastPart, func(part []byte) bool {
		buffer = append(buffer, part...)
		return true
	})
	return buffer, err
}
