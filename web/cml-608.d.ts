// The build puts this package's module beside the scripts.
export * from '@svta/cml-608';
