package logstore

import "golang.org/x/mod/sumdb/tlog"

// ReadHashes implements tlog.HashReader.
func (s *Store) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		var err error
		if hashes[i], err = s.subtree(tlog.SplitStoredHashIndex(index)); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

// subtree returns the hash of the n-th complete subtree of a height.
func (s *Store) subtree(height int, n int64) (tlog.Hash, error) {
	if height < groupHeight {
		_, leaves, err := s.read(n<<height, (n+1)<<height)
		return Root(leaves), err
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if (n+1)<<height > s.tree.size() {
		return tlog.Hash{}, ErrRange
	}
	return s.tree.levels[height-groupHeight][n], nil
}
