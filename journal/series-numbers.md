# Series numbers
