package migration

// A fixture is far smaller than one Task, and the tests need many.
func init() { maxTaskSize = 2 << 10 }
